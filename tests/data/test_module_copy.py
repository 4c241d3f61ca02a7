import logging
import queue
from functools import partial
from types import SimpleNamespace

from torch import nn

from sheafmesh.data.module_copy import copy_module


def test_copy_does_not_reach_the_rest_of_the_process_through_a_logger(monkeypatch):
    copied_states = []

    class ProcessState:
        def __deepcopy__(self, memo):
            copied_states.append(self)

    state, module = ProcessState(), nn.Linear(2, 2)
    module.logger = logging.getLogger(__name__)
    monkeypatch.setattr(module.logger, "filters", [lambda _: state])

    assert copy_module(module).logger is module.logger
    assert not copied_states


def test_object_that_owns_a_lock_is_shared_whole():
    module, messages = nn.Linear(2, 2), queue.Queue()
    module.send_message = lambda: messages.put("message")

    copy_module(module).send_message()

    assert messages.qsize() == 1


def test_closure_inside_a_helper_object_refers_to_the_copy():
    module = nn.Linear(2, 2)
    module.helper = SimpleNamespace(get_owner=partial(lambda: module))

    copy = copy_module(module)

    assert copy.helper.get_owner() is copy
    assert module.helper.get_owner() is module
