/**
 * Opens and abandons WebSockets. The standard `close` waits for the peer without a timeout, which
 * keeps a Node.js process alive. So Node.js uses the package `ws`, whose sockets can be terminated.
 */

/** How long a gateway has to answer a close frame. */
const CLOSE_TIMEOUT_MS = 1_000;
/** A bundler for browsers does not follow an import of a variable. */
const NODE_PACKAGE_NAME = "ws";

type NodeSocket = WebSocket & { terminate(): void };

let NodeSocket: (new (url: string, options: object) => NodeSocket) | undefined;

/** Must precede `createSocket`. A bundled program may lack `ws`, and then uses the standard class. */
export async function loadSocketClass(): Promise<void> {
  if (!(globalThis as { process?: { versions?: { node?: string } } }).process?.versions?.node)
    return;
  const nodePackage = import(/* webpackIgnore: true */ /* @vite-ignore */ NODE_PACKAGE_NAME);
  NodeSocket = (await nodePackage.catch(() => undefined))?.WebSocket;
}

export function createSocket(url: string): WebSocket {
  const options = { maxPayload: 0, perMessageDeflate: false };
  const socket = NodeSocket ? new NodeSocket(url, options) : new WebSocket(url);
  socket.binaryType = "arraybuffer";
  // `ws` throws an error that has no listener.
  socket.addEventListener("error", () => {});
  return socket;
}

export function discardSocket(socket: WebSocket | undefined): void {
  if (socket === undefined) return;
  socket.onopen = socket.onmessage = socket.onerror = socket.onclose = null;
  socket.close();
  if (NodeSocket && socket instanceof NodeSocket && socket.readyState !== socket.CLOSED) {
    const timer = setTimeout(() => socket.terminate(), CLOSE_TIMEOUT_MS);
    socket.onclose = () => clearTimeout(timer);
  }
}
