import logging
import queue
import weakref
from functools import partial
from types import SimpleNamespace

import pytest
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


def test_weak_reference_to_a_layer_refers_to_its_copy():
    module = nn.Sequential(nn.Linear(2, 2))
    module[0].get_parent = weakref.ref(module)

    copy = copy_module(module)

    assert copy[0].get_parent() is copy


class AttributeDict(dict):
    __getattr__ = dict.__getitem__


class Options:
    def __init__(self, **values):
        self.values = values

    def __getattr__(self, name):
        return self.values[name]


@pytest.mark.parametrize("options_type", [AttributeDict, Options])
def test_module_with_options_that_raise_key_errors_is_copied(options_type):
    module = nn.Linear(2, 2)
    module.options = options_type(scale=2)

    assert copy_module(module).options.scale == 2
