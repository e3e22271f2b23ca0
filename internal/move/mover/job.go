// Package mover takes a group through a move. Commands record what the operator wants in a job; a mover process holds
// the job's lock and works until the stores agree with it.
//
// A job never says which store owns the group, and every step is safe to repeat. So any mover can pick up any job at
// any point, and a lost job is rebuilt by asking for the same move again.
package mover

import (
	"fmt"
	"time"

	"cleave/internal/control"
	"cleave/internal/move/replicate"
	"cleave/internal/store"
)

// Stage is how far a job has come.
type Stage string

// The stages. A job that is Moving copies, follows, flips and reverses.
const (
	Preparing Stage = "preparing"
	Moving    Stage = "moving"
	Finishing Stage = "finishing"
	Aborting  Stage = "aborting"
	Finished  Stage = "finished"
	Aborted   Stage = "aborted"
)

// Job is a group's present or last move. It is stored under the group's name.
type Job struct {
	Serial  int    `json:"serial"` // counts the group's moves
	Group   int    `json:"group"`
	From    string `json:"from"`
	To      string `json:"to"`
	Stage   Stage  `json:"stage"`
	Failure string `json:"failure,omitempty"` // why the mover itself changed the stage
	// Leftover says what an abort could not wait for. The mover goes on tidying up until it is empty.
	Leftover string `json:"leftover,omitempty"`

	Fault string `json:"fault,omitempty"` // what keeps a move from going on, and is not cured by trying again

	Paused      bool `json:"paused"`
	PausedRound int  `json:"paused_round,omitempty"` // a verification that is asked for after the pause goes ahead
	Limit       int  `json:"limit"`                  // rows a second; 0 for no limit

	Round   int      `json:"round"` // raised whenever Verdict is withdrawn
	Repair  bool     `json:"repair"`
	Verdict *Verdict `json:"verdict"` // nil asks for a verification

	Flip        FlipRequest `json:"flip"`
	LastStallMS float64     `json:"last_stall_ms"`
	// Unforced says that no flip was forced, so none has left a feed behind.
	Unforced bool `json:"unforced,omitempty"`
}

// Verdict is the result of comparing the two copies.
type Verdict struct {
	replicate.Report
	Equal bool `json:"equal"` // after any repair
	Proof int  `json:"proof"`
}

// proof rises with each format, since an earlier version of cleave may have damaged a copy or called it equal. Each move is then verified again.
const proof = store.Format

func (v *Verdict) isCurrent() bool { return v != nil && v.Proof >= proof }

// FlipRequest is the last flip or reversal that was asked for, with its outcome once it is no longer Pending.
type FlipRequest struct {
	Serial   int     `json:"serial"`
	To       string  `json:"to"`
	Force    bool    `json:"force"`
	Waived   string  `json:"waived,omitempty"` // the names of findings, with commas between
	Evict    bool    `json:"evict,omitempty"`
	Pending  bool    `json:"pending"`
	Withdraw bool    `json:"withdraw"`
	Refusal  string  `json:"refusal,omitempty"`
	Epoch    int64   `json:"epoch"`
	StallMS  float64 `json:"stall_ms"`
	Attempts int     `json:"attempts"`

	CarryFeeds bool `json:"carry_feeds,omitempty"`
}

func (j Job) needsMover() bool { return j.Active() || j.Leftover != "" }

// Active says whether the move has not ended.
func (j Job) Active() bool { return j.Stage != "" && j.Stage != Finished && j.Stage != Aborted }

func (j Job) sameRound(other Job) bool { return j.Serial == other.Serial && j.Round == other.Round }

// Pause stops the copy, the relay and any verification that is due.
func (j *Job) Pause() { j.Paused, j.PausedRound = true, j.Round }

func (j Job) holdsVerification() bool { return j.Paused && j.Round == j.PausedRound }

// abridge keeps the errors that a job quotes from making its record too large.
func (j *Job) abridge() {
	for _, text := range []*string{&j.Failure, &j.Leftover, &j.Fault, &j.Flip.Refusal} {
		*text = control.Abridge(*text)
	}
}

func (j *Job) withdrawVerdict(repair bool) {
	j.Round++
	j.Repair, j.Verdict = repair, nil
}

// stopped is the error for a job that has a Fault.
func (j Job) stopped(name string) error {
	return fmt.Errorf("the move has stopped: %s. It goes on by itself once that is put right; or end it with `cleave abort %s` or `finish`", j.Fault, name)
}

// requireUnderWay fails unless the job can still flip.
func (j Job) requireUnderWay(name string) error {
	switch j.Stage {
	case Preparing, Moving:
		return nil
	case Finishing, Aborting:
		return fmt.Errorf("the move of group %s to %s is %s", name, j.To, j.Stage)
	default:
		return fmt.Errorf("group %s is not moving; start with `cleave move %[1]s --to STORE`", name)
	}
}

// Progress is what a job's mover last reported.
type Progress struct {
	Serial        int       `json:"serial"` // the job's
	At            time.Time `json:"at"`
	Mover         string    `json:"mover"`
	Detail        string    `json:"detail"`
	Restarts      string    `json:"restarts,omitempty"`
	Copied        bool      `json:"copied"`
	RowsCopied    int64     `json:"rows_copied"`
	RowsTotal     int64     `json:"rows_total"`
	RowsPerSecond float64   `json:"rows_per_second"`
	Done          float64   `json:"done,omitempty"`         // the part of the copy, the indexes and their verification together
	SecondsLeft   float64   `json:"seconds_left,omitempty"` // for those; 0 if unknown
	LagMS         *float64  `json:"lag_ms"`                 // nil if unknown

	// How long the flip with this serial has waited for a quick drain, for the mover that takes over.
	FlipSerial int           `json:"flip_serial,omitempty"`
	Dragged    time.Duration `json:"dragged,omitempty"`
}

const (
	reportEvery = 400 * time.Millisecond
	reportLasts = 5 * time.Second
)

// describes says whether the report is a recent one about this job.
func (p Progress) describes(j Job) bool {
	return p.Serial == j.Serial && time.Since(p.At) < reportLasts
}

func jobTable(c *control.Client) control.Table[Job] { return control.NewTable[Job](c, "jobs", 1) }

func progressTable(c *control.Client) control.Table[Progress] {
	return control.NewTable[Progress](c, "progress", 1)
}

func milliseconds(d time.Duration) float64 { return float64(d.Microseconds()) / 1000 }
