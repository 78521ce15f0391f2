// The clients default to Cloudflare's host. Importing this module makes every TCP connection of the
// process fail unless its destination is 127.0.0.1.
import { Socket } from "node:net";

const connect = Socket.prototype.connect;
Socket.prototype.connect = function connectToLoopback(...parameters) {
  const [first, second] = parameters.flat();
  const host = typeof first === "object" ? first.host : second;
  if (host !== "127.0.0.1") throw new Error(`host is ${host}; the client tests may connect only to 127.0.0.1`);
  return connect.apply(this, parameters);
};
