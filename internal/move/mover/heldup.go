package mover

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"cleave/internal/base/sleep"
	"cleave/internal/move/cutover"
	"cleave/internal/move/replicate"
)

// awaitHeldUp returns why a flip should give up, once its stream has been held up for long enough without a break. A backlog that is being
// worked off does not count. It returns nothing if ctx ends first.
func awaitHeldUp(ctx context.Context, progress func() replicate.Progress) (refusal string) {
	var measured time.Time
	for since := time.Now(); sleep.For(ctx, time.Second); {
		p := progress()
		why := cmp.Or(p.Restarts, p.Problem)
		if why == "" && p.MeasuredAt.After(measured) {
			since = time.Now()
		}
		if measured = p.MeasuredAt; time.Since(since) >= cutover.GiveUpOnDrain {
			return fmt.Sprintf("the flip gave up: the relay has been held up for %v: %s; put that right, and ask again", cutover.GiveUpOnDrain, cmp.Or(why, "its batch does not end"))
		}
	}
	return ""
}
