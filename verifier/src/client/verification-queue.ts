import { sleepFor } from './node.js';

/** Verifications that have taken MAX_BUSY_MILLIS together are followed by a pause of PAUSE_FRACTION of their time. */
const [MAX_BUSY_MILLIS, PAUSE_FRACTION] = [20, 1 / 16];

/**
 * Runs synchronous verifications in order, with pauses in which the event loop sends requests and reads responses.
 * Without them, the timers of concurrent calls would expire while a healthy node's answers wait in their sockets.
 */
export class VerificationQueue {
  #tail: Promise<void> = Promise.resolve();
  #busyMillis = 0;

  runVerification<T>(verify: () => T): Promise<T> {
    return new Promise((resolve, reject) => {
      this.#tail = this.#tail.then(async () => {
        const startedAt = performance.now();
        try {
          resolve(verify());
        } catch (error) {
          reject(error);
        }
        if ((this.#busyMillis += performance.now() - startedAt) < MAX_BUSY_MILLIS) return;
        // A request needs several iterations of the event loop, and a single timer could expire during the first.
        for (let pauseMillis = 1; pauseMillis <= this.#busyMillis * PAUSE_FRACTION; pauseMillis++) await sleepFor(1, undefined);
        this.#busyMillis = 0;
      });
    });
  }
}
