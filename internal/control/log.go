package control

import (
	"context"
	"errors"
	"log/slog"
)

// errorLog is for a loop that tries again by itself. It logs each failure once.
type errorLog struct{ what, last string }

func (l *errorLog) note(ctx context.Context, err error) {
	text := ""
	if errors.Is(err, ErrUnavailable) {
		text = ErrUnavailable.Error() // its cause changes from member to member
	} else if err != nil {
		text = err.Error()
	}
	if text != "" && text != l.last && ctx.Err() == nil {
		slog.Warn(l.what, "error", err)
	}
	l.last = text
}
