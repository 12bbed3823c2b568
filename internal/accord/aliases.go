package accord

import "github.com/tapseal/tapseal/core/config"

// This file has forwarding aliases for what has moved to another package. It will be deleted.

type Secrets = config.Secrets

var DecodeAmendment = config.DecodeAmendment
var EncodeAmendment = config.EncodeAmendment
var Load = config.Load
var LoadSecrets = config.LoadSecrets
var Update = config.Update
