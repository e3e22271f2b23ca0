package cli

import (
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"golang.org/x/term"

	"cleave/internal/move/mover"
)

// progressLine shows a job on standard error: as one changing line on a terminal, and otherwise as a line now and then.
type progressLine struct {
	last    string
	printed time.Time
	drawn   bool
}

func (l *progressLine) show(text string) {
	if width, _, err := term.GetSize(int(os.Stderr.Fd())); err == nil && width > 0 {
		fmt.Fprintf(os.Stderr, "\r\033[K%.*s", width-1, text)
		l.drawn = true
	} else if text != l.last && time.Since(l.printed) > 2*time.Second {
		fmt.Fprintln(os.Stderr, text)
		l.last, l.printed = text, time.Now()
	}
}

func (l *progressLine) clear() {
	if l.drawn {
		fmt.Fprint(os.Stderr, "\r\033[K")
		l.drawn = false
	}
}

// before returns a writer that clears the line first.
func (l *progressLine) before(w io.Writer) io.Writer { return clearing{l, w} }

type clearing struct {
	line *progressLine
	w    io.Writer
}

func (c clearing) Write(text []byte) (int, error) {
	c.line.clear()
	return c.w.Write(text)
}

func progressText(job mover.Job, p mover.Progress) string {
	var parts []string
	if job.Stage == mover.Moving && (!p.Copied || job.Verdict == nil) && p.RowsTotal > 0 {
		const cells = 20
		full := int(p.Fraction() * cells)
		parts = append(parts, fmt.Sprintf("[%s%s] %.0f%%", strings.Repeat("#", full), strings.Repeat(".", cells-full), 100*p.Fraction()))
		if p.SecondsLeft > 0 {
			parts = append(parts, fmt.Sprintf("%v left", time.Duration(p.SecondsLeft)*time.Second))
		}
		if !p.Copied && p.Detail == "" {
			parts = append(parts, fmt.Sprintf("copying %d of about %d rows, %.0f/s", p.RowsCopied, p.RowsTotal, p.RowsPerSecond))
		}
	}
	if p.Detail != "" {
		parts = append(parts, strings.Join(strings.Fields(p.Detail), " "))
	}
	if p.Copied && p.LagMS != nil {
		parts = append(parts, fmt.Sprintf("lag %.0f ms", *p.LagMS))
	}
	if parts == nil {
		return string(job.Stage)
	}
	return strings.Join(parts, ", ")
}
