// Asynchronous functions that run.js awaits before it exits.
export const cleanupCallbacks = [];
