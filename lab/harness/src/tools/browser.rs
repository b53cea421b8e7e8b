//! A real Chromium without a window, driven through WebDriver.

use std::path::Path;
use std::process::Command;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use base64::prelude::{BASE64_STANDARD, Engine};
use serde_json::{Value, json};

use crate::{Daemon, free_port};

/// Only a page that never gets there should take this long.
const TIMEOUT: Duration = Duration::from_secs(120);

/// One tab. Dropping it ends the browser.
#[derive(Debug)]
pub struct Browser {
    agent: ureq::Agent,
    url: String,
    _driver: Daemon,
}

impl Browser {
    /// WebDriver's code for the key.
    pub const ENTER: &str = "\u{e007}";
    /// Likewise.
    pub const ESCAPE: &str = "\u{e00c}";
    /// Likewise.
    pub const END: &str = "\u{e010}";

    /// Starts the `chromedriver` on the path, with its files in `folder`. No name can be resolved,
    /// so a page that needs the internet fails.
    pub fn start(folder: &Path) -> Result<Self> {
        let port = free_port()?;
        let mut command = Command::new("chromedriver");
        command.arg(format!("--port={port}")).env("TMPDIR", folder);
        let mut driver = Daemon::start(&command, &folder.join("chromedriver.log"))?;
        driver.wait_for_port(port).context("apt-get install chromium chromium-driver")?;
        let agent = ureq::Agent::config_builder().proxy(None).http_status_as_error(false).build();
        let url = format!("http://127.0.0.1:{port}/session");
        let mut browser = Self { agent: agent.into(), url, _driver: driver };
        let flags = [
            "--headless",
            "--no-sandbox",
            "--no-proxy-server",
            "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
            // Chromium then ends with its driver, however that ends.
            "--remote-debugging-pipe",
            "--window-size=1440,900",
        ];
        let wishes = json!({"acceptInsecureCerts": true, "goog:chromeOptions": {"args": flags}});
        let started = browser.post("", json!({"capabilities": {"alwaysMatch": wishes}}))?;
        browser.url += &format!("/{}", started["sessionId"].as_str().context("no browser")?);
        Ok(browser)
    }

    fn post(&self, path: &str, body: Value) -> Result<Value> {
        let mut reply = self.agent.post(format!("{}{path}", self.url)).send_json(body)?;
        let mut json: Value = reply.body_mut().read_json()?;
        ensure!(reply.status().is_success(), "{path}: {}", json["value"]["message"]);
        Ok(json["value"].take())
    }

    /// Loads a page.
    pub fn open(&self, url: &str) -> Result<()> {
        self.post("/url", json!({"url": url})).map(drop)
    }

    /// Gives the page a viewport of this size, which may be smaller than any window can be.
    pub fn resize(&self, width: u32, height: u32) -> Result<()> {
        let size =
            json!({"width": width, "height": height, "deviceScaleFactor": 1, "mobile": false});
        self.devtools("Emulation.setDeviceMetricsOverride", size)
    }

    /// Puts the page into a time `zone` such as `Asia/Tokyo`.
    pub fn set_time_zone(&self, zone: &str) -> Result<()> {
        self.devtools("Emulation.setTimezoneOverride", json!({"timezoneId": zone}))
    }

    fn devtools(&self, command: &str, parameters: Value) -> Result<()> {
        self.post("/goog/cdp/execute", json!({"cmd": command, "params": parameters})).map(drop)
    }

    /// Clicks the first element that `selector` picks.
    pub fn click(&self, selector: &str) -> Result<()> {
        let found = self.post("/element", json!({"using": "css selector", "value": selector}))?;
        let id =
            found.as_object().and_then(|it| it.values().next()?.as_str()).context("no element")?;
        self.post(&format!("/element/{id}/click"), json!({})).map(drop)
    }

    /// The left edge, the top edge and the width of the first element that `selector` picks.
    fn place_of(&self, selector: &str) -> Result<[f64; 3]> {
        let element = format!("document.querySelector({})", json!(selector));
        let place = self.eval(&format!("{element}.getBoundingClientRect()"))?;
        Ok(["x", "y", "width"].map(|it| place[it].as_f64().unwrap_or_default()))
    }

    /// Drags the mouse across the first element that `selector` picks, between two `shares` of its width.
    pub fn drag(&self, selector: &str, shares: [f64; 2]) -> Result<()> {
        let [left, top, width] = self.place_of(selector)?;
        let [from, to] = shares.map(|share| {
            json!({"type": "pointerMove", "x": (left + share * width) as i64, "y": top as i64 + 10})
        });
        let [down, up] = ["pointerDown", "pointerUp"].map(|it| json!({"type": it, "button": 0}));
        let mouse = json!({"type": "pointer", "id": "mouse", "actions": [from, down, to, up]});
        self.post("/actions", json!({"actions": [mouse]})).map(drop)
    }

    /// Touches the first element that `selector` picks with a finger.
    pub fn tap(&self, selector: &str) -> Result<()> {
        let [x, y, _] = self.place_of(selector)?.map(|it| it as i64 + 10);
        let steps = json!([
            {"type": "pointerMove", "x": x, "y": y},
            {"type": "pointerDown", "button": 0},
            {"type": "pointerUp", "button": 0},
        ]);
        let finger = json!({"type": "pointer", "id": "finger", "parameters": {"pointerType": "touch"}, "actions": steps});
        self.post("/actions", json!({"actions": [finger]})).map(drop)
    }

    /// The value of a JavaScript expression.
    pub fn eval(&self, expression: &str) -> Result<Value> {
        self.post("/execute/sync", json!({"script": format!("return {expression}"), "args": []}))
    }

    /// The texts of the elements that `selector` picks, a line each.
    pub fn text(&self, selector: &str) -> Result<String> {
        let all = format!("[...document.querySelectorAll({})]", json!(selector));
        let text = self.eval(&format!("{all}.map((it) => it.textContent).join('\\n')"))?;
        Ok(text.as_str().unwrap_or_default().into())
    }

    /// Waits until those texts contain `wanted`.
    pub fn wait_for(&self, selector: &str, wanted: &str) -> Result<()> {
        let started = Instant::now();
        while !self.text(selector)?.contains(wanted) {
            let is_early = started.elapsed() < TIMEOUT;
            ensure!(is_early, "no {wanted:?} in {selector}: {:.2000}", self.text("body")?);
            std::thread::sleep(Duration::from_millis(50));
        }
        Ok(())
    }

    /// Presses a key for each character.
    pub fn press(&self, keys: &str) -> Result<()> {
        let stroke = |key| ["keyDown", "keyUp"].map(|kind| json!({"type": kind, "value": key}));
        let strokes: Vec<_> = keys.chars().flat_map(stroke).collect();
        let actions = json!({"actions": [{"type": "key", "id": "keyboard", "actions": strokes}]});
        self.post("/actions", actions).map(drop)
    }

    /// The errors in the console since the last call, refusals by a security policy among them.
    pub fn errors(&self) -> Result<Vec<String>> {
        let lines = self.post("/se/log", json!({"type": "browser"}))?;
        let errors =
            lines.as_array().into_iter().flatten().filter(|line| line["level"] == "SEVERE");
        Ok(errors.map(|line| line["message"].to_string()).collect())
    }

    /// Saves what is in sight as a PNG.
    pub fn screenshot(&self, file: &Path) -> Result<()> {
        let mut reply = self.agent.get(format!("{}/screenshot", self.url)).call()?;
        let json: Value = reply.body_mut().read_json()?;
        Ok(std::fs::write(
            file,
            BASE64_STANDARD.decode(json["value"].as_str().context("no image")?)?,
        )?)
    }
}

impl Drop for Browser {
    fn drop(&mut self) {
        // If this fails, the driver's end takes the browser along.
        _ = self.agent.delete(&self.url).call();
    }
}
