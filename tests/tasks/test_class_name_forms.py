import unicodedata

import numpy as np
import pytest

from tests.tasks.test_tasks import build_task


@pytest.mark.parametrize(("class_form", "label_form"), [("NFC", "NFD"), ("NFD", "NFC")])
def test_class_name_matches_in_either_unicode_form(class_form, label_form):
    task = build_task("classification", classes=["car", unicodedata.normalize(class_form, "vélo")])

    assert task.convert_labels(np.array([unicodedata.normalize(label_form, "Vélo")])).tolist() == [[0, 1]]
