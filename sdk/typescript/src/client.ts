import { clone, create, type MessageInitShape } from "@bufbuild/protobuf";
import { AssetNameCache } from "./asset-names.js";
import { Caller } from "./caller.js";
import {
  ExportLedgerRequestSchema,
  type LedgerBatch,
  StreamEventsRequestSchema,
} from "./generated/sunreach/v1/history_pb.js";
import { followLedger } from "./ledger-stream.js";
import { buildCall } from "./routes.js";
import { Session } from "./session.js";
import { type CallOptions, type ClientOptions, Transport } from "./transport.js";

/** A connection to one region of a world. It is also the default Session. */
export class Client extends Session {
  constructor(options: ClientOptions) {
    super(
      new Caller(new Transport(options)),
      new AssetNameCache((pageToken) => this.listAssets({ pageToken, namesOnly: true })),
      true,
    );
  }

  /** Returns a session with a consistency token of its own. */
  newSession(): Session {
    return new Session(this.caller, this.assetNames);
  }

  /**
   * Yields each new ledger entry of request's players, once and in order, and resumes on another node after a failure.
   * A batch may be empty. It throws if the request is invalid or no node has served it for the timeout.
   */
  streamEvents(
    request: MessageInitShape<typeof StreamEventsRequestSchema>,
    options?: CallOptions,
  ): AsyncGenerator<LedgerBatch> {
    const copy = clone(StreamEventsRequestSchema, create(StreamEventsRequestSchema, request));
    // A batch's cursor includes afterVersions, which would otherwise start those players again.
    return followLedger(this.caller.transport, { ...options }, true, (cursor) =>
      buildCall(
        "POST /v1/events",
        StreamEventsRequestSchema,
        cursor === undefined ? copy : { players: copy.players, cursor },
      ),
    );
  }

  /** Like streamEvents for all retained entries. Unless request.follow is set, it ends after the last one. */
  exportLedger(
    request: MessageInitShape<typeof ExportLedgerRequestSchema>,
    options?: CallOptions,
  ): AsyncGenerator<LedgerBatch> {
    const copy = clone(ExportLedgerRequestSchema, create(ExportLedgerRequestSchema, request));
    return followLedger(this.caller.transport, { ...options }, copy.follow, (cursor = copy.cursor) =>
      buildCall("GET /v1/ledger", ExportLedgerRequestSchema, { ...copy, cursor }),
    );
  }
}
