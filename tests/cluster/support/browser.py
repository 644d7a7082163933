"""Drives headless Chromium or Firefox, in the network namespace of the calling thread."""

import contextlib
import os
import shutil

from selenium import webdriver
from selenium.webdriver.chrome.service import Service
from selenium.webdriver.common.by import By
from selenium.webdriver.firefox.service import Service as FirefoxService

from support.waiting import wait_until

CHROMIUM_FLAGS = """--headless --disable-gpu --disable-quic --no-first-run --disable-sync
    --disable-background-networking --disable-component-update --disable-dev-shm-usage
    --no-proxy-server --mute-audio --window-size=1280,900""".split()


class Browser:
    def __init__(self, driver):
        self.driver = driver

    def find_element(self, selector):
        return self.driver.find_element(By.CSS_SELECTOR, selector)

    def get_texts(self, selector):
        """Read all matches in one step, since a page can replace its elements at any time."""
        script = "return [...document.querySelectorAll(arguments[0])].map((e) => e.innerText)"
        return self.driver.execute_script(script, selector)

    def wait_for_text(self, selector, expected):
        """Wait until a match of `selector` contains `expected`, and return its text."""
        return wait_until(
            lambda: next((text for text in self.get_texts(selector) if expected in text), None),
            f"text={expected!r} in {selector}",
        )

    def list_script_errors(self):
        """Return uncaught exceptions and violations of the Content-Security-Policy."""
        if self.driver.name == "firefox":
            return []  # Its driver has no log.
        entries = [entry for entry in self.driver.get_log("browser") if entry["level"] == "SEVERE"]
        return [entry for entry in entries if entry["source"] != "network"]


@contextlib.contextmanager
def start_firefox():
    options = webdriver.FirefoxOptions()
    options.add_argument("-headless")
    service = FirefoxService(shutil.which("geckodriver"), log_path=os.devnull)
    with webdriver.Firefox(service=service, options=options) as driver:
        yield Browser(driver)


@contextlib.contextmanager
def start_chromium(profile_directory):
    options = webdriver.ChromeOptions()
    options.binary_location = shutil.which("chromium")
    options.accept_insecure_certs = True  # A local cluster has a private authority.
    sandbox_flags = ["--no-sandbox"] if os.geteuid() == 0 else []
    for flag in [*CHROMIUM_FLAGS, *sandbox_flags, f"--user-data-dir={profile_directory}"]:
        options.add_argument(flag)
    with webdriver.Chrome(service=Service(shutil.which("chromedriver")), options=options) as driver:
        yield Browser(driver)
