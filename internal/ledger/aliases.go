package ledger

import "github.com/tapseal/tapseal/core/quorum"

// This file has forwarding aliases for what has moved to another package. It will be deleted.

const KeyReplacedAdvice = quorum.KeyReplacedAdvice
const MaxBatch = quorum.MaxBatch
const PollHold = quorum.PollHold

type Challenges = quorum.Challenges
type Link = quorum.Link
type Opening = quorum.Opening
type Status = quorum.Status

var Adopt = quorum.Adopt
var AgreeOnLinks = quorum.AgreeOnLinks
var ErrConflict = quorum.ErrConflict
var ErrFrozen = quorum.ErrFrozen
var ErrHistoryLost = quorum.ErrHistoryLost
var ErrNotYet = quorum.ErrNotYet
var ErrRejected = quorum.ErrRejected
var ErrUnavailable = quorum.ErrUnavailable
var Follow = quorum.Follow
var MarshalProofs = quorum.MarshalProofs
var ParseProofs = quorum.ParseProofs
var WithSavedAmendments = quorum.WithSavedAmendments
