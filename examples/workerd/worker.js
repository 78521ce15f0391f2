// PUT /NAME stores a page, GET /NAME serves it, and GET / lists the pages.
export default {
  async fetch(request, env) {
    const name = new URL(request.url).pathname.slice(1);
    if (name === "") {
      const { keys } = await env.KV.list({ prefix: "page:" });
      return Response.json(keys);
    }
    if (request.method === "PUT") {
      await env.KV.put(`page:${name}`, await request.arrayBuffer(), { metadata: { savedAt: new Date().toISOString() } });
      return new Response("saved\n");
    }
    // This host answers from its cache for up to 60 s. Without cacheTtl, every get returns the latest value.
    const { value, cacheStatus } = await env.KV.getWithMetadata(`page:${name}`, { type: "stream", cacheTtl: 60 });
    if (value === null) return new Response("no such page\n", { status: 404 });
    return new Response(value, { headers: { "Content-Type": "text/plain", "X-Cache-Status": cacheStatus } });
  },
};
