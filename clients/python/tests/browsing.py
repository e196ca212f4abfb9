"""Headless Chromium, and what a person does with it."""

import base64
import hashlib
import os
import shutil
import subprocess
from pathlib import Path
from typing import Any

from conftest import until
from selenium.webdriver import Chrome, ChromeOptions, ChromeService, Keys
from selenium.webdriver.common.by import By

QUIET = ["disable-background-networking", "disable-component-update", "disable-quic", "disable-sync", "no-first-run"]
DESK = 1280
PHONE = 375


def key_digest(certificate: Path) -> str:
    pem = subprocess.check_output(["openssl", "x509", "-pubkey", "-noout", "-in", certificate], text=True)
    key = base64.b64decode("".join(pem.splitlines()[1:-1]))
    return base64.b64encode(hashlib.sha256(key).digest()).decode()


def chromium(profile: Path, trusted: Path) -> Chrome:
    options = ChromeOptions()
    options.binary_location = str(shutil.which("chromium"))
    trust = f"ignore-certificate-errors-spki-list={key_digest(trusted)}"
    for flag in ["headless", "disable-gpu", f"user-data-dir={profile}", trust, *QUIET]:
        options.add_argument(f"--{flag}")
    if os.geteuid() == 0:
        options.add_argument("--no-sandbox")
    return Chrome(options, ChromeService(str(shutil.which("chromedriver"))))


class Tab:
    def __init__(self, chrome: Chrome) -> None:
        self.chrome = chrome

    def run(self, script: str, *arguments: object) -> Any:
        return self.chrome.execute_script(script, *arguments)

    def log_in(self, url: str, token: str) -> None:
        self.chrome.get(url)
        self.run("sessionStorage.clear()")
        self.chrome.refresh()
        self.sees("Log in")
        self.press(token + Keys.ENTER)

    def open(self, address: str) -> None:
        """Go to a page, and wait until the last one has gone."""
        self.chrome.execute_async_script(
            """const [address, done] = arguments;
            if (location.hash === address) return done();
            addEventListener("hashchange", () => done(), {once: true});
            location.hash = address;""",
            address,
        )

    def text(self, selector: str = "body") -> str:
        return str(self.run("return document.querySelector(arguments[0])?.innerText ?? ''", selector))

    def sees(self, *texts: str, within: str = "body") -> None:
        try:
            until(lambda: all(text in self.text(within) for text in texts))
        except AssertionError:
            raise AssertionError(f"{texts} never appeared in: {self.text(within)}") from None

    def verdict(self, *texts: str) -> str:
        """The heading's colour, once it says this."""
        self.sees(*texts, within="main h1")
        return str(self.run("return document.querySelector('main h1').className"))

    def record_verdicts(self) -> None:
        """From now on, note each heading that the page draws, however briefly."""
        self.run(
            """const heading = document.querySelector("main h1");
            window.verdicts = [];
            new MutationObserver(() => verdicts.push([heading.className, heading.textContent]))
              .observe(heading, {attributes: true, childList: true, characterData: true, subtree: true});"""
        )

    def verdicts(self) -> list[tuple[str, str]]:
        """The colours and words since `record_verdicts`."""
        return [(colour, text) for colour, text in self.run("return verdicts")]

    def fact(self, label: str) -> str:
        script = "return [...document.querySelectorAll('dt')].find((dt) => dt.innerText === arguments[0])"
        return str(until(lambda: self.run(script + "?.nextSibling.innerText", label)))

    def rows(self, title: str) -> list[dict[str, str]]:
        """A table's cells by column, once it has any."""
        script = """const box = [...document.querySelectorAll("section")]
              .find((s) => s.firstChild.textContent === arguments[0]);
            return [...box?.querySelectorAll("tbody tr") ?? []].map((row) =>
              Object.fromEntries([...row.cells].map((cell) => [cell.dataset.label, cell.textContent])));"""
        return list(until(lambda: self.run(script, title)))

    def press(self, keys: str) -> None:
        self.chrome.switch_to.active_element.send_keys(keys)

    def follow(self, text: str) -> None:
        until(lambda: self.chrome.find_elements(By.PARTIAL_LINK_TEXT, text))[0].send_keys(Keys.ENTER)

    def confirm(self, button: str, row: str) -> None:
        path = f"//tr[td[1]='{row}']//button[.='{button}']"
        until(lambda: self.chrome.find_elements(By.XPATH, path))[0].click()
        self.chrome.switch_to.alert.accept()

    def refreshes(self) -> None:
        """Wait until the page has asked the cluster again, and drawn the answer."""
        for _ in range(2):
            self.run("performance.clearResourceTimings()")
            until(lambda: self.run("return performance.getEntriesByType('resource').length"))

    def resize(self, width: int) -> None:
        metrics = {"width": width, "height": 800, "deviceScaleFactor": 1, "mobile": False}
        self.chrome.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", metrics)

    def photograph(self, name: str) -> None:
        """Save the whole page in the folder that DAYBREAK_SCREENSHOTS names, if it is set."""
        if folder := os.environ.get("DAYBREAK_SCREENSHOTS"):
            width, height = self.run("return [innerWidth, document.documentElement.scrollHeight]")
            clip = {"x": 0, "y": 0, "width": width, "height": height, "scale": 1}
            shot = self.chrome.execute_cdp_cmd("Page.captureScreenshot", {"clip": clip, "captureBeyondViewport": True})
            Path(folder, f"{name}-{width}.png").write_bytes(base64.b64decode(shot["data"]))
