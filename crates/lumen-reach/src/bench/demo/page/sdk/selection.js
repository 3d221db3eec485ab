/** Finds a gateway that answers, however many others are silent. */
import { createSocket, discardSocket } from "./socket.js";
export class GatewaySelector {
    /** A random, cyclic order, because a list usually has the gateways of one zone together. */
    #urls = [];
    #timeouts;
    /** The pending handshakes, each with the timer of its timeout. */
    #pending = new Map();
    #intervalTimer;
    constructor(urls, timeouts) {
        for (const url of urls) {
            this.#urls.splice(Math.floor(Math.random() * (this.#urls.length + 1)), 0, url);
        }
        this.#timeouts = timeouts;
    }
    /**
     * Starts a handshake with the next gateway, and a further one after each handshake interval in
     * which none has succeeded. `onEnd` gets the first open socket, or nothing once none is pending.
     */
    raceHandshakes(onEnd) {
        const startHandshake = (index) => {
            const socket = createSocket(this.#urls[index]);
            const finishHandshake = (isOpen) => {
                clearTimeout(this.#pending.get(socket));
                this.#pending.delete(socket);
                if (isOpen)
                    this.#timeouts.recordHandshake();
                else
                    discardSocket(socket);
                if (!isOpen && this.#pending.size > 0)
                    return;
                this.cancelHandshakes();
                this.#urls.push(...this.#urls.splice(0, index + 1));
                onEnd(isOpen ? socket : undefined);
            };
            const timer = setTimeout(() => {
                this.#timeouts.recordHandshakeTimeout();
                finishHandshake(false);
            }, this.#timeouts.getHandshakeTimeout());
            this.#pending.set(socket, timer);
            socket.onopen = () => finishHandshake(true);
            socket.onerror = socket.onclose = () => finishHandshake(false);
            if (index + 1 === this.#urls.length)
                return;
            const intervalMs = this.#timeouts.getHandshakeInterval();
            this.#intervalTimer = setTimeout(() => startHandshake(index + 1), intervalMs);
        };
        startHandshake(0);
    }
    cancelHandshakes() {
        clearTimeout(this.#intervalTimer);
        for (const [socket, timer] of this.#pending) {
            clearTimeout(timer);
            discardSocket(socket);
        }
        this.#pending.clear();
    }
}
