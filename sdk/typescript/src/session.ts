import type { DescMessage, JsonObject, MessageInitShape, MessageShape } from "@bufbuild/protobuf";
import type { AssetNameCache } from "./asset-names.js";
import type { Caller } from "./caller.js";
import { SunreachError } from "./error.js";
import { EconomyService } from "./generated/sunreach/v1/economy_service_pb.js";
import { HistoryService } from "./generated/sunreach/v1/history_pb.js";
import { ReadRequestSchema } from "./generated/sunreach/v1/read_pb.js";
import { MarketService, WatchRequestSchema } from "./generated/sunreach/v1/search_pb.js";
import type { GetPlayerRequestSchema } from "./generated/sunreach/v1/state_pb.js";
import type { WriteRequestSchema, WriteResponse } from "./generated/sunreach/v1/write_pb.js";
import { generateKey } from "./key.js";
import { buildCall, type Method, parseResponse } from "./routes.js";
import { isValidToken, mergeTokens, removeEchoedElements } from "./token.js";
import type { CallOptions, HttpCall } from "./transport.js";

const DEFAULT_WRITE_WAIT_MS = 2000;
const DEFAULT_WATCH_WAIT_MS = 1000;
/** A node refuses a longer wait, so a retry must not shorten it. */
const MAX_WATCH_WAIT_MS = 30_000;
const KEY_TIME_CODES = ["key_in_future", "key_expired"];

const economy = EconomyService.method;
const market = MarketService.method;
const history = HistoryService.method;

/**
 * A scope of monotonic reads and read-your-writes, typically one player. It carries the consistency token from
 * responses to later searches. Each method returns the RPC's response or throws a SunreachError.
 */
export class Session {
  #token = "";
  /** Merges only the leaderboards' tokens. With that of a write, a leaderboard would wait for its next update. */
  #leaderboardToken = "";

  constructor(
    protected readonly caller: Caller,
    protected readonly assetNames: AssetNameCache,
    /** A session that unrelated callers share does not adopt a request's own token, which may be forged. */
    private readonly isShared = false,
  ) {}

  /** Returns the session's consistency token, to hand to another process. */
  getToken(): string {
    return this.#token;
  }

  /** Makes later reads of the session at least as fresh as token. */
  mergeToken(token: string): void {
    this.#token = mergeTokens(this.#token, token);
  }

  /**
   * Executes request and waits for its final result, retrying with the same key. It generates a key if request has
   * none. With waitMs: 0 it throws Outcome.PENDING instead of waiting.
   */
  async write(request: MessageInitShape<typeof WriteRequestSchema>, options?: CallOptions): Promise<WriteResponse> {
    const { transport } = this.caller;
    const [startedAt, { clockOffsetMs }] = [performance.now(), transport];
    // abandon_key needs the key of another write, so the node reports a missing one.
    const generatesKey = !request.idempotencyKey && request.operation?.case !== "abandonKey";
    const key = generatesKey ? generateKey(Date.now() + clockOffsetMs) : (request.idempotencyKey ?? "");
    const waitMs = request.waitMs ?? DEFAULT_WRITE_WAIT_MS;
    // Only call is used from here on, because the caller may modify request and options once this has returned.
    const call = encodeCall(
      economy.write,
      "POST /v1/write",
      { ...request, idempotencyKey: key },
      { ...options, key, waitMs },
    );
    try {
      return await this.#call(economy.write, call);
    } catch (error) {
      // These codes say that no attempt has taken effect, and their response has corrected the offset.
      const isMisdated = error instanceof SunreachError && KEY_TIME_CODES.includes(error.code);
      if (!generatesKey || !isMisdated || transport.clockOffsetMs === clockOffsetMs) {
        throw error;
      }
      const remaining = (call.timeoutMs !== undefined || !transport.hasDefaultTimeout) && {
        timeoutMs: (call.timeoutMs ?? transport.timeoutMs) - (performance.now() - startedAt),
      };
      const newKey = generateKey(Date.now() + transport.clockOffsetMs);
      const body = { ...(call.element as JsonObject), idempotency_key: newKey };
      return this.#call(economy.write, { ...call, ...remaining, key: newKey, body, element: body });
    }
  }

  readonly #readPlayer = this.#bind(economy.getPlayer, "GET /v1/players/{player}");
  readonly getPlayer = (request: MessageInitShape<typeof GetPlayerRequestSchema>, options?: CallOptions) =>
    // A caller with a catalog of its own unpacks the stacks itself.
    request.knownNameChecksum
      ? this.#readPlayer(request, options)
      : this.assetNames.readPlayer((knownNameChecksum) => this.#readPlayer({ ...request, knownNameChecksum }, options));
  readonly getRequestStatus = this.#bind(
    economy.getRequestStatus,
    "GET /v1/players/{player}/requests/{idempotency_key}",
  );
  readonly listPlayerListings = this.#bind(economy.listPlayerListings, "GET /v1/players/{player}/listings");
  readonly listPlayerBids = this.#bind(economy.listPlayerBids, "GET /v1/players/{player}/bids");
  readonly getListing = this.#bind(economy.getListing, "GET /v1/listings/{listing_id}");
  readonly getDrop = this.#bind(economy.getDrop, "GET /v1/drops/{drop_id}");
  readonly listDrops = this.#bind(economy.listDrops, "GET /v1/drops");
  readonly listDrawEntries = this.#bind(economy.listDrawEntries, "GET /v1/drops/{drop_id}/entries");
  readonly listDropWinners = this.#bind(economy.listDropWinners, "GET /v1/drops/{drop_id}/winners");
  readonly getTrade = this.#bind(economy.getTrade, "GET /v1/trades/{trade_id}");
  readonly getOrder = this.#bind(economy.getOrder, "GET /v1/orders/{order_id}");
  readonly listPlayerOrders = this.#bind(economy.listPlayerOrders, "GET /v1/players/{player}/orders");
  readonly getOrderBook = this.#bind(economy.getOrderBook, "GET /v1/assets/{asset}/depth");
  readonly getReceipt = this.#bind(economy.getReceipt, "GET /v1/receipts/{receipt_id}");
  readonly listPlayerMail = this.#bind(economy.listPlayerMail, "GET /v1/players/{player}/mail");
  readonly listTradeInvitations = this.#bind(economy.listTradeInvitations, "GET /v1/players/{player}/invitations");
  readonly listAssets = this.#bind(economy.listAssets, "GET /v1/catalog");
  readonly getSwitches = this.#bind(economy.getSwitches, "GET /v1/switches");
  readonly listOperatorActions = this.#bind(economy.listOperatorActions, "GET /v1/operator-actions");
  readonly #issueToken = this.#bind(economy.issuePlayerToken, "POST /v1/players/{player}/tokens");
  readonly issuePlayerToken = async (
    request: MessageInitShape<typeof economy.issuePlayerToken.input>,
    options?: CallOptions,
  ) => {
    // An empty list is not sent. That of a whole message may be its default.
    if (request.operations?.length === 0 && !request.readOnly && !request.$typeName) {
      throw new RangeError("operations is empty, which would allow every operation; set readOnly to allow none");
    }
    return this.#issueToken(request, options);
  };
  readonly searchListings = this.#bind(market.searchListings, "GET /v1/listings");
  readonly getPriceHistory = this.#bind(market.getPriceHistory, "GET /v1/assets/{asset}/prices");
  readonly getLeaderboard = this.#bind(market.getLeaderboard, "GET /v1/leaderboards/{kind}");
  readonly watchListing = this.#bind(market.watchListing, "GET /v1/listings/{id}/watch");
  readonly watchDrop = this.#bind(market.watchDrop, "GET /v1/drops/{id}/watch");
  readonly listLedgerEntries = this.#bind(history.listLedgerEntries, "GET /v1/players/{player}/ledger");
  readonly getItemHistory = this.#bind(history.getItemHistory, "GET /v1/items/{serial}");

  /** Returns the function of an RPC that is safe to repeat. */
  #bind<Input extends DescMessage, Output extends DescMessage>(method: Method<Input, Output>, route: string) {
    return async (request: MessageInitShape<Input>, options?: CallOptions): Promise<MessageShape<Output>> => {
      const fields = { ...request } as { consistencyToken?: string; waitMs?: number };
      const requestToken = fields.consistencyToken ?? "";
      // A malformed token stays as it is, for the node to reject.
      const isValid = isValidToken(requestToken);
      const untrustedToken = this.isShared && isValid ? requestToken : "";
      if ("consistencyToken" in method.input.field && isValid) {
        const sessionToken = method.localName === "getLeaderboard" ? this.#leaderboardToken : this.#token;
        fields.consistencyToken = mergeTokens(sessionToken, requestToken);
      }
      const waitMs = "waitMs" in method.input.field ? fields.waitMs || DEFAULT_WATCH_WAIT_MS : 0;
      const watchOptions = waitMs > 0 && { timeoutMs: options?.timeoutMs ?? this.caller.transport.timeoutMs + waitMs };
      const call = encodeCall(method, route, fields as MessageInitShape<Input>, {
        ...options,
        ...watchOptions,
        waitMs,
      });
      return this.#call(method, call, untrustedToken);
    };
  }

  async #call<Input extends DescMessage, Output extends DescMessage>(
    method: Method<Input, Output>,
    call: HttpCall,
    untrustedToken = "",
  ): Promise<MessageShape<Output>> {
    const observeToken = (token: string) => {
      const observed = removeEchoedElements(token, untrustedToken);
      this.mergeToken(observed);
      if (method.localName === "getLeaderboard") this.#leaderboardToken = mergeTokens(this.#leaderboardToken, observed);
    };
    return parseResponse(method.output, await this.caller.execute(call, observeToken));
  }
}

/** The result shares no object with request, except that a watch keeps request, which has only scalar fields. */
function encodeCall<Input extends DescMessage, Output extends DescMessage>(
  method: Method<Input, Output>,
  route: string,
  request: MessageInitShape<Input>,
  options: Omit<HttpCall, "path">,
): HttpCall {
  const query = ReadRequestSchema.field[method.localName as keyof typeof ReadRequestSchema.field];
  const buildTarget = (fields: MessageInitShape<Input>) => {
    // A node of an earlier release rejects the field bulk, and ignores its header.
    const isBulk = (fields as { bulk?: boolean }).bulk === true;
    const { message, ...target } = buildCall(route, method.input, isBulk ? { ...fields, bulk: false } : fields);
    return { ...target, isBulk, element: options.key ? message : query && { [query.name]: message } };
  };
  const call: HttpCall = { ...options, ...buildTarget(request) };
  if (method.input.typeName === WatchRequestSchema.typeName && (options.waitMs ?? 0) <= MAX_WATCH_WAIT_MS) {
    call.buildWatchRetry = (waitMs) => buildTarget({ ...request, waitMs });
  }
  return call;
}
