"""Keeps the class that a row names while the task has merged it with others, so that its label outlasts a split.

A label vector has one column for the merged class. The text array `TASK:class_id` has each row's own id beside it, or
an empty string. `docs/operations/classes.md` has the rules.
"""

import unicodedata
from collections.abc import Mapping
from typing import Any

import numpy as np
from numpy.typing import NDArray

from sheafmesh.config import InputError, NodeConfig
from sheafmesh.config.classes import list_class_ids
from sheafmesh.storage.types import LabelIds
from sheafmesh.tasks import get_tasks
from sheafmesh.tasks.classification import ClassificationTask

CLASS_ID_SUFFIX = ":class_id"


def find_label_ids(config: NodeConfig, arrays: Mapping[str, NDArray[Any]]) -> LabelIds:
    """Return the ids in `TASK:class_id`, or else those that the labels of `arrays` name.

    A class's present name may also be the id of one of its parts. It then stands for the whole class.
    """
    label_ids = {}
    for name, task in get_tasks(config).items():
        if not (isinstance(task, ClassificationTask) and name in arrays):
            continue
        if (marker := arrays.get(name + CLASS_ID_SUFFIX)) is not None:
            if marker.dtype.kind != "U" or marker.ndim != 1:
                raise InputError(f"{name}{CLASS_ID_SUFFIX}: got {marker.dtype} of shape {marker.shape}, expected text")
            label_ids[name] = marker
        elif task.class_ids and arrays[name].dtype.kind in "US" and arrays[name].shape[1:] in ((), (1,)):
            class_ids = list_class_ids(config.fleet.tasks)[name]
            part_ids = {_normalize_text(class_id): class_id for ids in class_ids for class_id in ids[1:]}
            part_ids |= dict.fromkeys(map(_normalize_text, task.classes), "")
            texts, inverse = np.unique(arrays[name].astype(str), return_inverse=True)
            if any(ids := [part_ids.get(_normalize_text(text), "") for text in texts.tolist()]):
                label_ids[name] = np.array(ids)[inverse.ravel()]
    return label_ids


def encode_label_ids(label_ids: LabelIds) -> dict[str, NDArray[Any]]:
    """Return the arrays from which `find_label_ids` gives `label_ids`."""
    return {task + CLASS_ID_SUFFIX: ids for task, ids in label_ids.items()}


def _normalize_text(text: str) -> str:
    return unicodedata.normalize("NFC", text.strip().casefold())
