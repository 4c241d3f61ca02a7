import threading
from concurrent.futures import ThreadPoolExecutor, wait

import torch

from sheafmesh.model.encoders import Encoder, get_prototype
from tests.model import idioms

ACTIVATIONS = {}


def save_activation(layer, inputs, outputs):
    ACTIVATIONS["hidden"] = outputs


class GlobalHook(idioms.Plain):
    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.first.register_forward_hook(save_activation)
        self.on_hook_finished = lambda: None

    def forward(self, readings):
        self.first(readings)
        self.on_hook_finished()
        return self.last(ACTIVATIONS["hidden"].mean(1))


def test_pass_on_another_thread_does_not_replace_the_activations_in_a_global_table():
    prototype = get_prototype(idioms.build_config(GlobalHook).fleet, "sensor")
    first, second, readings = Encoder(prototype).module, Encoder(prototype).module, torch.ones(2, *idioms.SHAPE)
    expected, has_started = first(readings), threading.Event()
    second.register_forward_pre_hook(lambda *_: has_started.set())

    with ThreadPoolExecutor(1) as executor:

        def run_other_pass():
            future = executor.submit(second, -readings)
            assert has_started.wait(60)
            wait([future], timeout=0.5)

        first.on_hook_finished = run_other_pass
        actual = first(readings)

    torch.testing.assert_close(actual, expected)
