package reply_test

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"cleave/internal/pg/wire"
	"cleave/internal/router/reply"
)

func messages(kinds string) (b wire.Buffer) {
	for _, kind := range []byte(kinds) {
		b.Message(kind, nil)
	}
	return b
}

func TestOnlyWhatIsUnsentCanBeTakenBack(t *testing.T) {
	var client bytes.Buffer
	o := reply.Output{To: &client, HasHoles: func() bool { return false }}
	o.Append(messages("2")...)
	start := o.Mark()
	o.Append(messages("DD")...)
	require.True(t, o.Retract(start))

	o.Append(messages("TDN")...)
	o.RetractRows(start)
	require.NoError(t, o.Flush())
	require.Equal(t, []byte(messages("2TN")), client.Bytes())

	o.Append(messages("DDD")...)
	require.False(t, o.Retract(start))
	o.RetractRows(start)
	require.Equal(t, messages("DDD"), o.Buffer)
}

func TestNothingIsSentPastAHoleOrAheadOfItsProof(t *testing.T) {
	var client bytes.Buffer
	holes := true
	o := reply.Output{To: &client, MayHaveHoles: true, HasHoles: func() bool { return holes }}
	hole := o.Mark()
	o.Append(messages("2")...)
	later := o.Mark()
	o.Append(messages("E")...)
	require.NoError(t, o.Flush())

	o.Insert(hole, messages("DC"))
	later.Shift(messages("DC"))
	holes, o.Stands = false, func() bool { return false }
	require.NoError(t, o.Flush())
	require.True(t, o.Retract(later))

	o.Stands = nil
	require.NoError(t, o.Flush())
	require.Equal(t, []byte(messages("DC2")), client.Bytes())
}
