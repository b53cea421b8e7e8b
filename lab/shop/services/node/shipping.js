// Ships an order, after asking payments for the postage. An order of the kind `crash` kills it
// between the two, so the spans of payments name a parent that never arrives.

const { once } = require("node:events");
const http = require("node:http");
const express = require("express");
const record = require("./record");

express()
  .get("/ship", async (request, response) => {
    const [postage] = await once(http.get(`${process.env.SHOP_PAYMENTS_URL}/postage`), "response");
    await once(postage.resume(), "end");
    if (request.query.kind === "crash") record.crash();
    response.send("shipped");
  })
  .listen(process.env.SHOP_PORT, "127.0.0.1");
