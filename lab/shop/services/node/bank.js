// A third party, which runs without OpenTelemetry and so never sends a span. It answers with the
// `status` that the request names, after as many `seconds`.

const http = require("node:http");

http
  .createServer((request, response) => {
    const query = new URL(request.url, "http://bank").searchParams;
    const answer = () => response.writeHead(Number(query.get("status") ?? 200)).end();
    setTimeout(answer, 1000 * Number(query.get("seconds") ?? 0));
  })
  .listen(process.env.SHOP_PORT, "127.0.0.1");
