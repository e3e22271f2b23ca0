// Package auth passes a SCRAM login through. A client's proof reveals its ClientKey to whoever holds the verifier, and
// with that key a router logs in to the stores as the same user, without ever seeing the password.
package auth

import (
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/base64"
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"

	"github.com/xdg-go/scram"
)

// Mechanism is the only method of authentication. BoundMechanism is the same, tied to a TLS connection's certificate.
const (
	Mechanism      = "SCRAM-SHA-256"
	BoundMechanism = Mechanism + "-PLUS"
)

var encoding = base64.StdEncoding

// Login is what it takes to log in as a user to any store that has the same verifier.
type Login struct {
	User      string
	ID        uint32 // the role's OID in the first store; 0 if that is not known
	ClientKey []byte
	ServerKey []byte
	Superuser bool
}

func (l Login) String() string { return l.User }

func sign(key []byte, message string) []byte {
	mac := hmac.New(sha256.New, key)
	mac.Write([]byte(message))
	return mac.Sum(nil)
}

// mask turns a ClientKey into its proof, and back.
func mask(value, storedKey []byte, transcript string) []byte {
	out := sign(storedKey, transcript)
	subtle.XORBytes(out, out, value)
	return out
}

// Challenge is the server's side of one login.
type Challenge struct {
	user         string
	stored       scram.StoredCredentials
	conversation *scram.ServerConversation
	transcript   string
}

var verifierFormat = regexp.MustCompile(`^SCRAM-SHA-256\$(\d+):([^$]+)\$([^:]+):(.+)$`)

// NewChallenge checks a login against a verifier from pg_authid. Given anything else it goes through the same motions
// and fails, so that a client cannot tell which users exist. The pepper keeps such a user's salt stable. Binding is
// that of the server's certificate, or empty.
func NewChallenge(user, verifier, pepper string, binding scram.ChannelBinding) *Challenge {
	c := &Challenge{user: user}
	c.stored.Salt, c.stored.Iters = string(sign([]byte(pepper), user)[:16]), 4096
	c.stored.StoredKey, c.stored.ServerKey = sign(nil, rand.Text()), sign(nil, rand.Text())
	if m := verifierFormat.FindStringSubmatch(verifier); m != nil {
		salt, _ := encoding.DecodeString(m[2])
		c.stored.Salt = string(salt)
		c.stored.Iters, _ = strconv.Atoi(m[1])
		c.stored.StoredKey, _ = encoding.DecodeString(m[3])
		c.stored.ServerKey, _ = encoding.DecodeString(m[4])
	}
	server, _ := scram.SHA256.NewServer(func(string) (scram.StoredCredentials, error) { return c.stored, nil })
	c.conversation = server.NewConversationWithChannelBinding(binding)
	return c
}

// First answers the client's first message.
func (c *Challenge) First(clientFirst string) (string, error) {
	serverFirst, err := c.conversation.Step(clientFirst)
	if err != nil {
		return "", err
	}
	_, rest, _ := strings.Cut(clientFirst, ",")
	_, bare, _ := strings.Cut(rest, ",")
	c.transcript = bare + "," + serverFirst + ","
	return serverFirst, nil
}

// Final checks the client's proof.
func (c *Challenge) Final(clientFinal string) (serverFinal string, login Login, err error) {
	serverFinal, err = c.conversation.Step(clientFinal)
	withoutProof, encoded, _ := strings.Cut(clientFinal, ",p=")
	proof, _ := encoding.DecodeString(encoded)
	if err != nil || !c.conversation.Valid() || len(proof) != sha256.Size {
		return "", Login{}, errors.New("the proof is wrong")
	}
	return serverFinal, Login{User: c.user, ClientKey: mask(proof, c.stored.StoredKey, c.transcript+withoutProof), ServerKey: c.stored.ServerKey}, nil
}

// Exchange is the client's side of one login. No library takes a ClientKey in place of a password.
type Exchange struct {
	login      Login
	nonce      string
	header     string
	endpoint   []byte
	transcript string
}

// Exchange starts a login to a store. Endpoint is the hash of the server's certificate for BoundMechanism, or nil.
func (l Login) Exchange(endpoint []byte) *Exchange {
	e := &Exchange{login: l, nonce: rand.Text(), header: "n,,", endpoint: endpoint}
	if endpoint != nil {
		e.header = "p=tls-server-end-point,,"
	}
	return e
}

// First is the client's first message.
func (e *Exchange) First() []byte { return []byte(e.header + "n=,r=" + e.nonce) }

// Prove answers the server's first message.
func (e *Exchange) Prove(serverFirst []byte) ([]byte, error) {
	nonce, _, _ := strings.Cut(string(serverFirst), ",")
	if !strings.HasPrefix(nonce, "r="+e.nonce) {
		return nil, errors.New("the store answered another login's nonce")
	}
	withoutProof := "c=" + encoding.EncodeToString(append([]byte(e.header), e.endpoint...)) + "," + nonce
	e.transcript = "n=,r=" + e.nonce + "," + string(serverFirst) + "," + withoutProof
	storedKey := sha256.Sum256(e.login.ClientKey)
	return []byte(withoutProof + ",p=" + encoding.EncodeToString(mask(e.login.ClientKey, storedKey[:], e.transcript))), nil
}

// Confirm checks that the server holds the verifier.
func (e *Exchange) Confirm(serverFinal []byte) error {
	if e.transcript == "" || !hmac.Equal(serverFinal, []byte("v="+encoding.EncodeToString(sign(e.login.ServerKey, e.transcript)))) {
		return errors.New("the store's signature is wrong")
	}
	return nil
}

// Verifier returns a password as PostgreSQL stores it.
func Verifier(password, salt string) (string, error) {
	client, err := scram.SHA256.NewClient("", password, "")
	if err != nil {
		return "", err
	}
	stored, err := client.GetStoredCredentialsWithError(scram.KeyFactors{Salt: salt, Iters: 4096})
	encode := base64.StdEncoding.EncodeToString
	return fmt.Sprintf("SCRAM-SHA-256$%d:%s$%s:%s", stored.Iters, encode([]byte(stored.Salt)), encode(stored.StoredKey), encode(stored.ServerKey)), err
}
