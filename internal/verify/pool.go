// Package verify checks signatures away from the voting loop, and is the only
// constructor of the verified types that the voting rules accept.
package verify

import (
	"context"
	"runtime"

	"golang.org/x/sync/semaphore"
)

// Job is one signature check. It holds its inputs and, after Run, its result.
type Job interface {
	// Run is called once, on any goroutine.
	Run()
}

// Pool runs jobs concurrently. It has no queue limit, because the consensus engine bounds its outstanding jobs.
type Pool struct {
	permits    *semaphore.Weighted
	handleDone func(Job)
}

// minWorkerCount lets a certificate's check overtake a long job on a machine with one core.
const minWorkerCount = 2

// NewPool returns a pool that calls handleDone, on a worker's goroutine, with each job that has run.
func NewPool(handleDone func(Job)) *Pool {
	return &Pool{permits: semaphore.NewWeighted(int64(max(minWorkerCount, runtime.NumCPU()))), handleDone: handleDone}
}

// SubmitJob never blocks.
func (pool *Pool) SubmitJob(job Job) {
	go func() {
		_ = pool.permits.Acquire(context.Background(), 1) // Only a canceled context fails.
		job.Run()
		pool.permits.Release(1)
		pool.handleDone(job)
	}()
}
