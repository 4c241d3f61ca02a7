"""Chromium, for the tests of pages."""

import os
import shutil

import pytest


@pytest.fixture(scope="module")
def browser():
    from playwright.sync_api import sync_playwright

    executable_path = shutil.which("chromium")
    if executable_path is None:
        if os.environ.get("CI"):
            pytest.fail("chromium is not on PATH; CI must install it")
        pytest.skip("chromium is not on PATH")
    with sync_playwright() as playwright:
        yield playwright.chromium.launch(executable_path=executable_path)
