import { SEED, stepToWork } from "./stepping";

postMessage(stepToWork(crypto.getRandomValues(new Uint8Array(SEED))));
