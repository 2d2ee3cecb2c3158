// Package hosttuning owns the settings of the Go runtime: threads, timers and garbage collection. It also paces the dials of many
// nodes on one host. No rule of the round depends on it. Each mechanism states its gain, by default at 300 processes.
package hosttuning
