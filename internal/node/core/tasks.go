package core

import (
	"context"
	"sync"
)

// RunTasks runs each of tasks on a goroutine of its own, and returns once all have returned.
func RunTasks(ctx context.Context, tasks ...func(context.Context)) {
	var group sync.WaitGroup
	for _, task := range tasks {
		group.Go(func() { task(ctx) })
	}
	group.Wait()
}
