// The shop's front door. It passes each order to checkout, and some on to shipping.
// `src/orders.rs` describes the kinds of order.

const express = require("express");
const record = require("./record");

const TIMEOUT_MILLISECONDS = 1000;

async function call(url, signal) {
  const response = await fetch(url, { signal });
  await response.text();
  if (!response.ok) throw new Error(`${url} answered ${response.status}`);
}

express()
  .get("/order", async (request, response) => {
    const { kind, seconds } = request.query;
    record.nameTrace(kind);
    const signal = kind === "gateway-timeout" ? AbortSignal.timeout(TIMEOUT_MILLISECONDS) : undefined;
    try {
      await call(`${process.env.SHOP_CHECKOUT_URL}/checkout?kind=${kind}&seconds=${seconds}`, signal);
      if (kind === "shipping" || kind === "crash") {
        await call(`${process.env.SHOP_SHIPPING_URL}/ship?kind=${kind}`);
      }
      response.send("ordered");
    } catch (error) {
      response.status(error.name === "TimeoutError" ? 504 : 502).send(error.message);
    }
  })
  .listen(process.env.SHOP_PORT, "127.0.0.1");
